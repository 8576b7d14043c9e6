//! Compiles the one piece that RocksDB's C interface has no place for.

fn main() {
    let sources = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys says where its sources are");
    println!("cargo:rerun-if-changed=src/impatient.cc");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .extra_warnings(false)
        .includes([format!("{sources}/rocksdb"), format!("{sources}/rocksdb/include")])
        .flags(["-DNDEBUG", "-DOS_LINUX", "-DROCKSDB_PLATFORM_POSIX"])
        .file("src/impatient.cc")
        .compile("impatient");
}
