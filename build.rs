//! Aligns the program so that its code can lie on huge pages (`rille_daemon::map_code_on_huge_pages`).

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
