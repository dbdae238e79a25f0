//! Generates the gRPC code. `protox` compiles the `.proto`, so no `protoc` need be installed.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto/rille.proto");
    let descriptors = protox::compile(["rille.proto"], ["proto"])?;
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
