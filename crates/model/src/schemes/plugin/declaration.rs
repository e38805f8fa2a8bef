//! Reads what a law declares about itself with `FB_LAW` and `FB_PARAMETER`.

use std::ffi::CStr;

use super::confine::Refusal;
use super::parameter::{Kind, Parameter};
use super::sandbox::Sandbox;

const VERSION: usize = 1;
const MAX_STATE_BYTES: usize = 4096;
const MAX_TEXT_BYTES: usize = 200;

#[derive(Debug)]
pub(super) struct Declaration {
    pub summary: String,
    pub state_bytes: usize,
    /// In the order of their names.
    pub parameters: Vec<Parameter>,
}

impl Declaration {
    pub fn read(sandbox: &mut Sandbox) -> Result<Self, Refusal> {
        let law = Structure::returned_by("fb_law", sandbox)?;
        let (version, state_bytes) = (law.integer(0)?, law.integer(4)?);
        if version != VERSION {
            return Err(Refusal(format!(
                "was built for version {version} of the header, not {VERSION}"
            )));
        }
        if state_bytes > MAX_STATE_BYTES {
            let limit = MAX_STATE_BYTES;
            return Err(Refusal(format!(
                "has {state_bytes} bytes of state, and a QP holds {limit}"
            )));
        }
        let summary = law.text(8)?;
        let mut exports = sandbox.export_names();
        exports.sort();
        let mut parameters = Vec::new();
        for export in exports {
            if let Some(name) = export.strip_prefix("fb_parameter_") {
                parameters.push(Structure::returned_by(&export, sandbox)?.parameter(name)?);
            }
        }
        Ok(Self { summary, state_bytes, parameters })
    }
}

/// A C structure in a law's memory. Its fields are found by their offsets.
struct Structure<'a> {
    memory: &'a [u8],
    address: usize,
}

fn malformed() -> Refusal {
    Refusal("has a declaration that does not follow the header".into())
}

impl<'a> Structure<'a> {
    fn returned_by(name: &str, sandbox: &'a mut Sandbox) -> Result<Self, Refusal> {
        let missing = || Refusal(format!("exports no function `{name}`; is its FB_LAW missing?"));
        let function = sandbox.function::<(), u32>(name)?.ok_or_else(missing)?;
        let failed = |problem| Refusal(format!("cannot be loaded: `{name}` {problem}"));
        let address = sandbox.call(function, ()).map_err(failed)? as usize;
        Ok(Self { memory: sandbox.memory(), address })
    }

    fn bytes<const N: usize>(&self, offset: usize) -> Result<[u8; N], Refusal> {
        let rest = self.memory.get(self.address + offset..);
        rest.and_then(<[u8]>::first_chunk).copied().ok_or_else(malformed)
    }

    fn integer(&self, offset: usize) -> Result<usize, Refusal> {
        Ok(u32::from_le_bytes(self.bytes(offset)?) as usize)
    }

    fn double(&self, offset: usize) -> Result<f64, Refusal> {
        self.bytes(offset).map(f64::from_le_bytes)
    }

    fn text(&self, offset: usize) -> Result<String, Refusal> {
        let rest = self.memory.get(self.integer(offset)?..).ok_or_else(malformed)?;
        let text = CStr::from_bytes_until_nul(rest).map_err(|_| malformed())?.to_string_lossy();
        if text.len() > MAX_TEXT_BYTES || text.contains(char::is_control) {
            return Err(Refusal(format!(
                "declares a text that is not one line of up to {MAX_TEXT_BYTES} bytes"
            )));
        }
        Ok(text.into_owned())
    }

    /// Reads an `fb_parameter`.
    fn parameter(&self, name: &str) -> Result<Parameter, Refusal> {
        let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
        if !is_plain || ["", "base", "set"].contains(&name) {
            let name = name.escape_debug();
            return Err(Refusal(format!(
                "calls a parameter `{name}`, which a scenario cannot set"
            )));
        }
        let (allowed, address) = (self.double(0)?..=self.double(8)?, self.integer(16)?);
        let kind = *Kind::ALL.get(self.integer(20)?).ok_or_else(malformed)?;
        let default = Self { address, ..*self }.double(0)?;
        if !allowed.contains(&default) {
            return Err(Refusal(format!("gives `{name}` a default outside its own range")));
        }
        Ok(Parameter {
            name: name.to_owned(),
            kind,
            default,
            allowed,
            search: self.text(24)?,
            address,
        })
    }
}
