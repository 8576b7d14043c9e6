//! The `cellmesh` program. Each subcommand has a module with its `Arguments` and a `run` function.

mod admin;
mod backup;
mod checks;
mod client;
mod courier;
mod given_up;
mod log;
mod progress;
mod provision;
mod serve;
mod table;
mod transfer;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

/// Redis' port plus 1,000.
const CLIENT_PORT_DEFAULT: u16 = 7379;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded multi-model data store that stays writable while its links are down.
#[derive(Parser)]
#[command(name = "cellmesh", version)]
enum Command {
    /// Run a whole cluster on this machine
    Up(up::Arguments),
    /// Write a folder with settings and keys for each cell in a cluster file
    Provision(provision::Arguments),
    /// Run one cell
    Serve(Box<serve::Arguments>),
    /// Ride out a blackout on a fresh local cluster, and check every answer
    Drill(cellmesh_drill::blackout::Options),
    /// Ride out a blackout on many machines, at a fleet's size. Run the same line on each
    Storm(cellmesh_drill::storm::Options),
    /// Kill, pause, cut and wipe cells under load, and check what clients saw against each promise
    Faults(cellmesh_faults::Options),
    /// Measure a cell, or any Redis server, and check its answers
    Bench(cellmesh_drill::bench::Options),
    /// Compare the replicas of a running cluster, and name the keys that differ
    Verify(checks::VerifyArguments),
    /// Show a cell's state, and the cells that need attention
    Status(admin::Arguments),
    /// List every cell: who is dark, since when, and with how much unsent
    Fleet(admin::Arguments),
    /// List the slots and their homes
    Slots(admin::Arguments),
    /// Split a slot in two
    Split(admin::SplitArguments),
    /// Move a slot from one core cell to another
    Move(admin::MoveArguments),
    /// Move all slots off a core cell
    Drain(admin::DrainArguments),
    /// Take a drained or lost cell off the map
    Retire(admin::RetireArguments),
    /// Load a CSV or JSON Lines file
    Import(transfer::ImportArguments),
    /// Write keys to a CSV or JSON Lines file
    Export(transfer::ExportArguments),
    /// Write back the keys that backups have and the cluster lacks
    Undelete(transfer::UndeleteArguments),
    /// Copy a cell's data, while it runs or not
    Backup(backup::BackupArguments),
    /// Put a backup into a cell's folder
    Restore(backup::RestoreArguments),
    /// Sync a field cell and the core through a file on a drive
    #[command(subcommand)]
    Courier(courier::Arguments),
    /// Give cells a new key and certificate
    Renew(provision::RenewArguments),
    /// Give an administrator a new password, with the authority's key
    ResetPassword(provision::ResetArguments),
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    cellmesh_server::allow_huge_pages(false);
    let result = match Command::parse() {
        Command::Provision(arguments) => provision::run(&arguments),
        Command::Serve(arguments) => return serve::run(*arguments),
        Command::Drill(options) => checks::drill(options),
        Command::Storm(options) => checks::storm(options),
        Command::Faults(options) => checks::faults(options),
        Command::Bench(options) => checks::bench(options),
        Command::Verify(arguments) => checks::verify(&arguments),
        Command::Up(arguments) => up::run(&arguments),
        Command::Status(arguments) => admin::status(&arguments),
        Command::Fleet(arguments) => admin::fleet(&arguments),
        Command::Slots(arguments) => admin::slots(&arguments),
        Command::Split(arguments) => admin::split(&arguments),
        Command::Move(arguments) => admin::move_slot(&arguments),
        Command::Drain(arguments) => admin::drain(&arguments),
        Command::Retire(arguments) => admin::retire(&arguments),
        Command::Import(arguments) => transfer::import(&arguments),
        Command::Export(arguments) => transfer::export(&arguments),
        Command::Undelete(arguments) => transfer::undelete(&arguments),
        Command::Backup(arguments) => backup::backup(&arguments),
        Command::Restore(arguments) => backup::restore(&arguments),
        Command::Courier(arguments) => courier::run(&arguments),
        Command::Renew(arguments) => provision::renew(&arguments),
        Command::ResetPassword(arguments) => provision::reset_password(&arguments),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Command::command(), "cellmesh", &mut std::io::stdout());
            Ok(())
        }
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
