//! `rille.h` follows the source. `RILLE_WRITE_HEADER=1 cargo test -p rille-c` writes it anew.

use std::path::Path;

#[test]
fn the_header_is_what_the_source_gives() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let bindings = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs")).generate();
    let mut generated = Vec::new();
    bindings.unwrap().write(&mut generated);

    let header = root.join("include/rille.h");
    if std::env::var_os("RILLE_WRITE_HEADER").is_some() {
        std::fs::write(&header, &generated).unwrap();
    }
    assert!(std::fs::read(header).unwrap() == generated, "run `RILLE_WRITE_HEADER=1 cargo test -p rille-c`");
}
