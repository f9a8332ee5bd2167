//! Tells the linker how to make the library.

fn main() {
    if std::env::var_os("CARGO_CFG_UNIX").is_some() {
        // `platform`'s `page_cache.rs` says why.
        println!("cargo::rustc-link-arg-cdylib=-Wl,--wrap=posix_fadvise");
        // RocksDB's idle threads outlive every node, so their code must stay loaded.
        println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete,-soname,libsiding.so");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
