//! The cells whose writes an export cannot have.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::Result;
use itertools::Itertools;
use serde_json::Value;

use crate::connection::{Connection, ask_mesh};

#[derive(Default)]
pub(crate) struct Darkness {
    cells: BTreeSet<String>,
    /// Why the cell could not tell of the whole fleet.
    refusal: Option<String>,
}

impl Darkness {
    /// Adds the cells that are dark now. A cell that is cut off itself knows only of its own links.
    pub fn look(&mut self, connection: &mut dyn Connection) -> Result<()> {
        match ask_mesh(connection, "FLEET")? {
            Ok(fleet) => self.add(&fleet, "name", |cell| cell["state"] == "dark"),
            Err(refusal) => self.refusal = Some(refusal),
        }
        if let Ok(status) = ask_mesh(connection, "STATUS")?
            && status["attached"] == false
        {
            self.add(&status["links"], "cell", |link| link["up"] == false);
        }
        Ok(())
    }

    fn add(&mut self, list: &Value, name: &str, is_dark: impl Fn(&&Value) -> bool) {
        let dark = list.as_array().into_iter().flatten().filter(is_dark);
        self.cells.extend(dark.filter_map(|cell| cell[name].as_str()).map(str::to_owned));
    }
}

/// A line for each thing that there is to say.
impl fmt::Display for Darkness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.cells.is_empty() {
            writeln!(out, "the file lacks any unsent writes of these dark cells: {}", self.cells.iter().join(", "))?;
        }
        let mut refusals = self.refusal.iter();
        refusals
            .try_for_each(|refusal| writeln!(out, "other cells may be dark too, since MESH FLEET failed: {refusal}"))
    }
}
