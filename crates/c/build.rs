//! Names the shared library, so that a program that is linked by its path does not keep that path.

fn main() {
    println!("cargo:rustc-cdylib-link-arg=-Wl,-soname,librille.so");
}
