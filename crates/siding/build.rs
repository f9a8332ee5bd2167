//! Has the linker send the binary's calls of three functions through `src/allocator.rs` and `src/page_cache.rs`, which say why.

fn main() {
    println!(
        "cargo::rustc-link-arg-bins=-Wl,--wrap=clock_gettime,--wrap=pthread_cond_init,--wrap=posix_fadvise"
    );
    println!("cargo::rerun-if-changed=build.rs");
}
