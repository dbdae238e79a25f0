//! Checks what a C program passes in. Each error names the argument.

use std::ffi::{CStr, OsStr, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use crate::error::{Code, Failure, Result};

/// The argument, unless it is null.
pub(crate) fn required<T>(name: &str, argument: Option<T>) -> Result<T> {
    argument.ok_or_else(|| Failure::invalid(format!("`{name}` is a null pointer")))
}

pub(crate) unsafe fn c_text<'a>(name: &str, pointer: *const c_char) -> Result<&'a CStr> {
    required(name, (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }))
}

pub(crate) unsafe fn text<'a>(name: &str, pointer: *const c_char) -> Result<&'a str> {
    unsafe { c_text(name, pointer) }?.to_str().map_err(|error| {
        Failure::invalid(format!("`{name}` is not UTF-8 from byte {} on", error.valid_up_to()))
    })
}

pub(crate) unsafe fn path<'a>(name: &str, pointer: *const c_char) -> Result<&'a Path> {
    match unsafe { c_text(name, pointer) }?.to_bytes() {
        [] => Err(Failure::invalid(format!("`{name}` is empty"))),
        path => Ok(Path::new(OsStr::from_bytes(path))),
    }
}

pub(crate) unsafe fn array<'a, T>(name: &str, pointer: *const T, count: usize) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    // Most likely a negative number.
    if count > isize::MAX as usize / size_of::<T>() {
        return Err(Failure::new(Code::RilleTooLarge, format!("`{name}` cannot have a length of {count}")));
    }
    required(name, (!pointer.is_null()).then(|| unsafe { std::slice::from_raw_parts(pointer, count) }))
}

pub(crate) unsafe fn bytes<'a>(name: &str, pointer: *const c_void, size: usize) -> Result<&'a [u8]> {
    unsafe { array(name, pointer.cast(), size) }
}

/// `None` is no limit.
pub(crate) fn time_limit(milliseconds: i32) -> Option<Duration> {
    milliseconds.try_into().ok().map(Duration::from_millis)
}
