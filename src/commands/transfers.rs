//! `rille transfers`

use std::io::Write;
use std::process::ExitCode;

use super::client::{Output, Target, files, text};

/// List the files that a node sends and receives
#[derive(clap::Args)]
pub struct Args {
    /// Cancel a file that this node sends, or drop one that it receives
    #[arg(long, num_args = 2, value_names = ["TYPE", "NAME"], action = clap::ArgAction::Set)]
    cancel: Vec<String>,
    /// Which one to cancel, of several with that name
    #[arg(long, requires = "cancel", value_parser = files::parse_id)]
    id: Option<u64>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.target.run(async |client| {
        if let [kind, name] = &args.cancel[..] {
            // To the node an unknown id is a file that has been removed already.
            if let Some(id) = args.id {
                let is_known = client
                    .transfers()
                    .await?
                    .iter()
                    .any(|file| (file.id, &file.kind, &file.name) == (id, kind, name));
                anyhow::ensure!(is_known, "the node knows no file {name:?} with the id {id:016x}");
            }
            client.remove_file(kind, name, args.id).await?;
        } else if args.output.json {
            client.transfers().await?.iter().try_for_each(|file| args.output.print(file))?;
        } else {
            let (me, known) = (client.status().await?.node, client.transfers().await?);
            let rows = known.iter().flat_map(|file| files::rows(file, &me));
            writeln!(std::io::stdout(), "{}", text::table(files::HEADINGS, rows))?;
        }
        Ok(ExitCode::SUCCESS)
    })
}
