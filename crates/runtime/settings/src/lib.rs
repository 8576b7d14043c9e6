//! What an operator writes and what a cell reads at start: the cluster file, a cell's folder, and certificates.
//!
//! [`provision`] turns one [`ClusterFile`] into a [`CellFolder`] for each cell. A folder is self-contained, so it
//! can be copied to the host that runs the cell.

mod address;
mod authority;
mod cluster;
mod edits;
mod error;
mod files;
mod folder;
mod identity;
mod place;
mod provision;
mod reset;
mod user;
mod validate;

pub use address::Address;
pub use cellmesh_map::Rate;
pub use cluster::{CellEntry, ClusterFile, Secret};
pub use error::SettingsError;
pub use folder::{CellFolder, CellSettings, Credentials, FolderLock};
pub use identity::{Identity, SERVER_NAME};
pub use provision::{Provisioned, provision, renew, update};
pub use reset::PasswordReset;
pub use user::{PasswordHash, User, UserEntry};
