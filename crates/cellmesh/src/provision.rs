//! `cellmesh provision`, `renew` and `reset-password`: from a cluster file to one folder for each cell.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellmesh_crdt::CellId;
use cellmesh_settings::{ClusterFile, PasswordReset, provision, update};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file
    file: PathBuf,
    /// Where the cells' folders go. Give the same folder again to add cells
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    // It gains new settings for cells that exist. It is off because it overwrites edits to their cell.toml; turn it
    // on after changing the cluster file. The gain was not measured. It has no journal entry.
    /// Also rewrite the settings of cells that have a folder. Keys, data and a running cluster's users stay
    #[arg(long)]
    update: bool,
}

#[derive(clap::Args)]
pub struct RenewArguments {
    /// The cells that get a new key and certificate
    #[arg(required = true)]
    cells: Vec<String>,
    /// The folder that `provision` wrote
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct ResetArguments {
    /// The user who gets a new password and all rights
    #[arg(default_value = "default")]
    user: String,
    /// The folder that `provision` wrote
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let cluster = ClusterFile::load(&arguments.file)?;
    // Found here, a slip in the rules costs a moment; on a ship it would keep the cell from starting.
    for user in &cluster.users {
        cellmesh_server::check_rules(&user.name, &user.rules).with_context(|| arguments.file.display().to_string())?;
    }
    let provisioned = if arguments.update { update } else { provision }(&cluster, &arguments.out)?;
    for name in &provisioned.added {
        println!("wrote {}", arguments.out.join(name.as_str()).display());
    }
    let others = if arguments.update { "updated" } else { "left alone" };
    println!("cells added: {}; {others}: {}", provisioned.added.len(), provisioned.kept.len());
    for name in &provisioned.unlisted {
        println!(
            "{name} has left the file, which does not shut it out. Unless it is retired, use `cellmesh retire {name}`, \
             with --force if it is lost or has never started. Then delete its folder."
        );
    }
    if provisioned.has_other_users {
        println!(
            "The file's users have changed. A cluster that has run with users keeps its own: \
             change them with ACL SETUSER and ACL DELUSER."
        );
    }
    Ok(())
}

pub fn renew(arguments: &RenewArguments) -> Result<()> {
    for cell in &arguments.cells {
        let path = cellmesh_settings::renew(&CellId::from(cell.as_str()), &arguments.out)?;
        println!("wrote {}", path.display());
    }
    println!("Copy each file into its cell's folder, and send the cell SIGHUP. Its links stay up.");
    Ok(())
}

pub fn reset_password(arguments: &ResetArguments) -> Result<()> {
    let is_name = !arguments.user.is_empty() && !arguments.user.contains(char::is_whitespace);
    ensure!(is_name, "a user's name is one word");
    let (path, password) = PasswordReset::write(&arguments.user, &arguments.out)?;
    println!("wrote {}", path.display());
    println!(
        "Copy it into one core cell's folder, and send that cell SIGHUP. The password of {} is then:",
        arguments.user
    );
    println!("{}", password.expose());
    Ok(())
}
