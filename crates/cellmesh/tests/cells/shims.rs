//! Libraries in C that stand between a cell and its kernel.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

/// Compiles one in this folder, and returns the value for `LD_PRELOAD`.
pub fn compile(source: &str, folder: &Path) -> Result<PathBuf> {
    let [source_path, library] = ["shim.c", "shim.so"].map(|name| folder.join(name));
    fs::write(&source_path, source)?;
    ensure!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source_path]).status()?.success());
    Ok(library)
}
