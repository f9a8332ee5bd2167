//! Has the linker send calls of `posix_fadvise` through `platform`'s `page_cache.rs`, which says why.

fn main() {
    if std::env::var_os("CARGO_CFG_UNIX").is_some() {
        println!("cargo::rustc-link-arg-bins=-Wl,--wrap=posix_fadvise");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
