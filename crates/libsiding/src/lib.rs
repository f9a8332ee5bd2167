//! A node inside an application. `include/siding.h` describes each function; this file only crosses the border with C.

#![allow(unsafe_code, reason = "this is the interface with C")]
#![allow(clippy::missing_safety_doc, reason = "the header has the rules")]

mod embedded;
mod log;
mod options;

use std::ffi::{CStr, c_char, c_int};
use std::ptr::null;

use anyhow::{Context, Result};

use crate::embedded::{Embedded, without_panics};

#[unsafe(no_mangle)]
pub unsafe extern "C" fn siding_open(
    options: *const *const c_char,
    error: *mut c_char,
    error_size: usize,
) -> Option<Box<Embedded>> {
    // SAFETY: the caller keeps to the header, here and in all that follows.
    match without_panics(|| Embedded::open(&unsafe { texts(options) }?)) {
        Ok(node) => Some(Box::new(node)),
        Err(failure) => {
            unsafe { copy_text(&format!("{failure:#}"), error, error_size) };
            None
        }
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_address(node: Option<&Embedded>) -> *const c_char {
    node.map_or(null(), |node| node.address.as_ptr())
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_suspend(node: Option<&Embedded>) {
    act_on(node, |it| it.node.set_suspended(true));
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_resume(node: Option<&Embedded>) {
    act_on(node, |it| it.node.set_suspended(false));
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_network_changed(node: Option<&Embedded>) {
    act_on(node, |it| it.node.sync_now());
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_failure(node: Option<&Embedded>) -> *const c_char {
    node.and_then(Embedded::failure)
        .map_or(null(), CStr::as_ptr)
}

#[unsafe(no_mangle)]
pub extern "C" fn siding_close(node: Option<Box<Embedded>>) {
    act_on(node, |it| it.close());
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn siding_log_to(write: Option<log::Sink>, filter: *const c_char) -> c_int {
    let Some(write) = write.filter(|_| !filter.is_null()) else {
        return 1;
    };
    let started = without_panics(|| log::start(write, unsafe { CStr::from_ptr(filter) }.to_str()?));
    started.is_err().into()
}

fn act_on<T>(node: Option<T>, action: impl FnOnce(T)) {
    // The panic's hook has told of it.
    _ = without_panics(|| Ok(node.map(action)));
}

/// The texts of a list that ends with null.
unsafe fn texts<'a>(list: *const *const c_char) -> Result<Vec<&'a str>> {
    let mut texts = Vec::new();
    while let Some(text) = unsafe { list.add(texts.len()).as_ref() }.filter(|text| !text.is_null())
    {
        let text = unsafe { CStr::from_ptr(*text) }.to_str();
        texts.push(text.with_context(|| format!("options[{}] is not UTF-8", texts.len()))?);
    }
    Ok(texts)
}

/// Writes as many whole characters as fit, and a zero.
unsafe fn copy_text(text: &str, buffer: *mut c_char, size: usize) {
    if !buffer.is_null() && size > 0 {
        let length = text.floor_char_boundary(size - 1);
        unsafe {
            buffer.copy_from(text.as_ptr().cast(), length);
            buffer.add(length).write(0);
        }
    }
}
