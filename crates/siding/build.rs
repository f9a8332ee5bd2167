//! Has the linker send the binary's calls of two functions through `src/allocator.rs`, which says why.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,--wrap=clock_gettime,--wrap=pthread_cond_init");
    println!("cargo::rerun-if-changed=build.rs");
}
