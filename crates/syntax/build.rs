//! Compiles the few lines that must be in C.

fn main() {
    let source = "src/thread_memory.c";
    cc::Build::new().file(source).compile("thread_memory");
    println!("cargo::rerun-if-changed={source}");
}
