//! `rille call`

use std::process::ExitCode;

use anyhow::Result;
use rille_client::{CheckedReply, Error};
use rille_types::DurationText;
use serde_json::{Value, json};

use super::client::payload::Payload;
use super::client::{Output, PENDING, Printable, Target, records, text};

/// Send a command to one robot, and print its reply
#[derive(clap::Args)]
pub struct Args {
    /// A time-sensitive `all` type, from the team file
    #[arg(value_name = "TYPE")]
    kind: String,
    /// The node that the command is for
    #[arg(value_name = "ROBOT")]
    to: String,
    #[command(flatten)]
    payload: Payload,
    /// After this long the command is no longer handed over, and the exit status is 4 [default: the type's expiry]
    #[arg(long, value_name = "TIME")]
    timeout: Option<DurationText>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        let timeout = args.timeout.map(|limit| limit.0);
        let (answer, status) =
            match client.call_checked(&args.kind, &args.to, args.payload.read()?, timeout).await {
                Err(unknown @ Error::OutcomeUnknown(_)) => (Answer::Unknown(unknown), PENDING),
                reply => (Answer::Reply(reply?), 0),
            };
        args.output.answer(&answer);
        if let Answer::Reply(CheckedReply { may_be_cut: true, .. }) = answer {
            rille_program::note(
                "note: the reply may be cut, since a job of the robot's program can still print",
            );
        }
        Ok(status.into())
    })
}

enum Answer {
    Reply(CheckedReply),
    Unknown(Error),
}

impl Printable for Answer {
    fn text(&self) -> String {
        match self {
            Self::Reply(CheckedReply { payload, .. }) => records::as_text(payload).map_or_else(
                || records::preview(payload),
                |reply| reply.trim_end_matches(['\r', '\n']).to_owned(),
            ),
            Self::Unknown(cause) if cause.is_not_run() => text::safe(format_args!("{cause}")),
            Self::Unknown(cause) => text::safe(format_args!("unknown: {cause}")),
        }
    }

    fn json(&self) -> Value {
        match self {
            Self::Reply(CheckedReply { payload, may_be_cut }) => {
                let mut object = json!({"state": "replied", "may_be_cut": may_be_cut});
                records::add_payload(&mut object, payload);
                object
            }
            Self::Unknown(cause) => {
                json!({"state": "unknown", "cause": cause.to_string(), "not_run": cause.is_not_run()})
            }
        }
    }
}
