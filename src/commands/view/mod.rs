//! `rille view`

mod content;

use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use rille_client::Client;
use serde_json::Value;

use self::content::{TaskOrder, content};
use super::client::Target;

/// A frozen node accepts calls and never answers.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const FILES: [(&str, &str, &str); 5] = [
    ("/", "text/html", include_str!("index.html")),
    ("/page.css", "text/css", include_str!("page.css")),
    ("/page.js", "text/javascript", include_str!("page.js")),
    ("/mesh.js", "text/javascript", include_str!("mesh.js")),
    ("/parts.js", "text/javascript", include_str!("parts.js")),
];

#[derive(Clone)]
struct Server {
    client: Client,
    order: Arc<Mutex<TaskOrder>>,
    /// Whether it listens only on the loopback address.
    is_private: bool,
}

/// Serve a live page of the whole team: its mesh, backlogs, air, claims, wants and files
#[derive(clap::Args)]
pub struct Args {
    /// Where to serve it. Whoever can reach this address can read the page
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        tokio::time::timeout(ANSWER_WITHIN, client.status()).await.ok().transpose()?;
        let listener = tokio::net::TcpListener::bind(args.listen).await;
        let listener = listener.with_context(|| format!("cannot listen at {}", args.listen))?;
        let stop = rille_program::interruption()?;
        rille_program::say(format_args!("http://{}/", listener.local_addr()?));
        let routes = FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
            routes.route(
                path,
                get(([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, "default-src 'self'")], text)),
            )
        });
        let server = Server { client, order: Arc::default(), is_private: args.listen.ip().is_loopback() };
        let routes = routes.route("/team.json", get(answer)).with_state(server.clone());
        tokio::select! {
            ended = axum::serve(listener, routes).into_future() => ended?,
            () = server.follow_tasks() => {}
            () = stop => {}
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn answer(State(server): State<Server>, headers: HeaderMap) -> Response {
    // Otherwise any web page could read it, by pointing its own name at the loopback address.
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    if server.is_private && !authority.is_some_and(|authority| is_local(authority.host())) {
        return (StatusCode::FORBIDDEN, "open this page as localhost, or by its address").into_response();
    }
    match tokio::time::timeout(ANSWER_WITHIN, server.snapshot()).await {
        Ok(Ok(snapshot)) => ([(CONTENT_TYPE, "application/json")], snapshot.to_string()).into_response(),
        Ok(Err(cause)) => (StatusCode::SERVICE_UNAVAILABLE, cause.to_string()).into_response(),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "the node does not answer").into_response(),
    }
}

impl Server {
    async fn snapshot(&self) -> rille_client::Result<Value> {
        let client = &self.client;
        let (status, team, claims) =
            tokio::try_join!(client.status(), client.team_status(), client.claims())?;
        // Files can be held up while all else works.
        let transfers = client.transfers().await.ok();
        Ok(content(&status, &team, claims, &self.order.lock().expect("no holder panics"), transfers))
    }

    /// Never ends. The page itself says when the node is away.
    async fn follow_tasks(&self) {
        loop {
            if let Ok(mut watch) = self.client.watch_claims().await {
                while let Ok(task) = watch.next().await {
                    self.order.lock().expect("no holder panics").note(task);
                }
            }
            tokio::time::sleep(ANSWER_WITHIN).await;
        }
    }
}
