//! Generates the gRPC code, and the list of calls for the plain transport. `protox` compiles the `.proto`, so no `protoc` need be installed.

use std::fmt::Write;
use std::path::Path;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto/rille.proto");
    let descriptors = protox::compile(["rille.proto"], ["proto"])?;

    let mut calls = String::new();
    for call in descriptors.file.iter().flat_map(|file| &file.service).flat_map(|service| &service.method) {
        let form = match (call.client_streaming(), call.server_streaming()) {
            (true, _) => "streaming",
            (false, true) => "server_streaming",
            (false, false) => "unary",
        };
        let words = call.name().match_indices(char::is_uppercase).map(|(at, _)| at).skip(1);
        let mut method = call.name().to_lowercase();
        words.enumerate().for_each(|(count, at)| method.insert(at + count, '_'));
        let [request, reply] =
            [call.input_type(), call.output_type()].map(|it| it.trim_start_matches(".rille.v1."));
        writeln!(calls, "({form} {:?} {method} {request} {reply})", call.name())?;
    }
    let source = format!(
        "/// Passes each call of the `.proto` to a macro, as `(form \"Name\" method Request Reply)`.\n\
         #[doc(hidden)] #[macro_export] macro_rules! with_calls {{ ($to:ident) => {{ $to! {{ {calls} }} }} }}"
    );
    std::fs::write(Path::new(&std::env::var("OUT_DIR")?).join("calls.rs"), source)?;

    tonic_prost_build::configure()
        .bytes(".")
        .type_attribute("Counters", "#[derive(serde::Serialize)]")
        .type_attribute("PendingClaim", "#[derive(serde::Serialize)]")
        .type_attribute("Roster", "#[derive(serde::Serialize)]")
        .type_attribute("Teammate", "#[derive(serde::Serialize)]")
        .type_attribute("Debt", "#[derive(serde::Serialize)]")
        .type_attribute("TeamLink", "#[derive(serde::Serialize)]")
        .type_attribute("Hearing", "#[derive(serde::Serialize)]")
        .type_attribute("Backlog", "#[derive(serde::Serialize)]")
        .compile_fds(descriptors)?;
    Ok(())
}
