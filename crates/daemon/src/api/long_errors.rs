//! Cuts the message of an error short. It travels in a header, and a client that finds that too long reports another error.

use http_body_util::BodyExt;
use hyper::{HeaderMap, Response};
use tonic::Status;
use tonic::body::Body;

/// Escaping can triple it, and gRPC's own libraries allow headers 8 KiB.
const MOST_BYTES: usize = 2000;

/// An error is in the headers, or after some messages in the trailers.
pub fn shorten(mut response: Response<Body>) -> Response<Body> {
    cut(response.headers_mut());
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            frame.trailers_mut().map(cut);
            frame
        }))
    })
}

fn cut(headers: &mut HeaderMap) {
    if let Some(status) = Status::from_header_map(headers).as_ref().and_then(shortened) {
        status.add_header(headers).expect("any text can be escaped");
    }
}

/// `None` if it is short enough.
pub fn shortened(status: &Status) -> Option<Status> {
    let text = status.message();
    (text.len() > MOST_BYTES)
        .then(|| Status::new(status.code(), format!("{}…", &text[..text.floor_char_boundary(MOST_BYTES)])))
}
