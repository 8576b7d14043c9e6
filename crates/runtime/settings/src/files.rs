//! Reading files that people edit, and writing files that hold secrets.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::SettingsError;

pub(crate) fn read_text(path: &Path) -> Result<String, SettingsError> {
    let bytes = fs::read(path).map_err(SettingsError::io("read", path))?;
    String::from_utf8(bytes).map_err(|_| SettingsError::invalid(path, "the file is not UTF-8 text; save it as UTF-8"))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SettingsError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| {
        // The parser's own rendering quotes the line, which may hold a password or a key.
        let start = error.span().map_or(0, |span| span.start);
        let line = text.bytes().take(start).filter(|&byte| byte == b'\n').count();
        let setting = text.lines().nth(line).and_then(|line| line.split_once('='));
        let place = setting.map_or_else(String::new, |(name, _)| format!(" (`{}`)", name.trim()));
        SettingsError::invalid(path, format!("line {}{place}: {}", line + 1, error.message().trim()))
    })
}

pub(crate) fn write_toml(path: &Path, heading: &str, value: &impl Serialize) -> Result<(), SettingsError> {
    let text = toml::to_string(value).map_err(|error| SettingsError::invalid(path, error))?;
    write_private(path, &format!("# {heading}\n{text}"))
}

/// Replaces the file at once, durably, and with mode 0600.
pub(crate) fn write_private(path: &Path, text: &str) -> Result<(), SettingsError> {
    let write = || {
        let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        let mut file = NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        cellmesh_durable::persist(file, path)
    };
    write().map_err(SettingsError::io("write", path))
}

/// Refuses a file that a later release wrote.
pub(crate) fn check_format(path: &Path, found: u32, known: u32) -> Result<(), SettingsError> {
    if found == known {
        return Ok(());
    }
    Err(SettingsError::invalid(path, format!("it has format {found}, and this cellmesh reads format {known}")))
}
