//! Turns the library's errors into the exceptions of `fabric_bench/errors.py`.

use fabric_bench::Error;
use pyo3::{PyErr, import_exception};

import_exception!(fabric_bench.errors, InputError);
import_exception!(fabric_bench.errors, IncompleteError);

/// Returns the exception for `error`. There is one for each of the command's exit codes.
pub fn exception(error: impl Into<Error>) -> PyErr {
    let error: Error = error.into();
    let message = error.to_string();
    if error.is_bad_input() {
        InputError::new_err(message)
    } else {
        IncompleteError::new_err(message)
    }
}
