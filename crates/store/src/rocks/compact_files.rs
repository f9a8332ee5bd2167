//! RocksDB's `CompactFiles`, which its C interface has and its Rust binding lacks.
#![allow(unsafe_code, reason = "the binding does not wrap this call")]

use std::ffi::{CStr, CString};
use std::ptr::null_mut;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB};
use siding_disk::Result;

use crate::rocks::errors::from_text;

/// Merges the tables with these `names` into files of about `file_bytes` in `level`, on the caller's thread. RocksDB adds any
/// table that must go with them, and refuses if one has gone or is being compacted.
pub(super) fn compact_files(db: &DB, names: &[String], level: i32, file_bytes: u64) -> Result<()> {
    let c_name = |name: &String| CString::new(name.as_str()).expect("RocksDB has named it");
    let names = Vec::from_iter(names.iter().map(c_name));
    let pointers = Vec::from_iter(names.iter().map(|name| name.as_ptr()));
    let mut error = null_mut();
    // SAFETY: `db` and the names outlive the call, which keeps no pointer and takes null for each result that is not wanted.
    // The options and the error's text are allocated by RocksDB, and each is freed once, after its last use.
    let text = unsafe {
        let options = ffi::rocksdb_compaction_options_create();
        ffi::rocksdb_compaction_options_set_output_file_size_limit(options, file_bytes);
        ffi::rocksdb_compact_files(
            db.as_raw_ptr(),
            options,
            pointers.as_ptr(),
            pointers.len(),
            level,
            0,
            null_mut(),
            null_mut(),
            null_mut(),
            &raw mut error,
        );
        ffi::rocksdb_compaction_options_destroy(options);
        if error.is_null() {
            return Ok(());
        }
        let text = CStr::from_ptr(error).to_string_lossy().into_owned();
        ffi::rocksdb_free(error.cast());
        text
    };
    Err(from_text(text))
}
