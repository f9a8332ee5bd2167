//! Has the linker send the binary's calls of `posix_fadvise` through `src/page_cache.rs`, which says why.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,--wrap=posix_fadvise");
    println!("cargo::rerun-if-changed=build.rs");
}
