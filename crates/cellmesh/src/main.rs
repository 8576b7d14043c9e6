//! The `cellmesh` program. Each subcommand has a module with its `Arguments` and a `run` function.

mod checks;
mod provision;
mod serve;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded multi-model data store that stays writable while its links are down.
#[derive(Parser)]
#[command(name = "cellmesh", version)]
enum Command {
    /// Write a folder with settings and keys for each cell in a cluster file
    Provision(provision::Arguments),
    /// Run one cell
    Serve(serve::Arguments),
    /// Ride out a blackout on a fresh local cluster, and check every answer
    Drill(cellmesh_drill::blackout::Options),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Provision(arguments) => provision::run(&arguments),
        Command::Serve(arguments) => serve::run(arguments),
        Command::Drill(options) => checks::drill(options),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
