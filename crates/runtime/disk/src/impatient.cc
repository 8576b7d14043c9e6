// RocksDB's usual file system, but a read with a timeout takes only what the page cache has. See impatient.rs.

#include <sys/uio.h>

#include <cerrno>

#include "env/io_posix.h"
#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

namespace {

using namespace rocksdb;

// RocksDB shows a file's descriptor only to subclasses.
struct Descriptor : PosixRandomAccessFile {
    static int of(FSRandomAccessFile& file) { return static_cast<PosixRandomAccessFile&>(file).*&Descriptor::fd_; }
};

struct File : FSRandomAccessFileOwnerWrapper {
    using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

    IOStatus Read(uint64_t offset, size_t bytes, const IOOptions& options, Slice* result, char* buffer,
                  IODebugContext* debug) const override {
        if (options.timeout.count() == 0) return target()->Read(offset, bytes, options, result, buffer, debug);
        iovec whole{buffer, bytes};
        ssize_t count = preadv2(Descriptor::of(*target()), &whole, 1, offset, RWF_NOWAIT);
        // A part must not pass for a file that was cut short. What is really wrong is left for a patient read to find.
        bool is_whole = count == static_cast<ssize_t>(bytes);
        *result = Slice(buffer, is_whole ? bytes : 0);
        return is_whole ? IOStatus::OK() : count >= 0 || errno == EAGAIN ? IOStatus::TimedOut() : IOStatus::Busy();
    }
};

struct Files : FileSystemWrapper {
    Files() : FileSystemWrapper(FileSystem::Default()) {}

    const char* Name() const override { return "Impatient"; }

    IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options,
                                 std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* debug) override {
        IOStatus status = target()->NewRandomAccessFile(name, options, file, debug);
        // A mapped file is of another class.
        if (status.ok() && !options.use_mmap_reads) *file = std::make_unique<File>(std::move(*file));
        return status;
    }
};

}  // namespace

// As RocksDB's db/c.cc has it.
struct rocksdb_env_t {
    Env* rep;
    bool is_default;
};

// The handle is the caller's. What it leads to lives as long as the process, as the default does.
extern "C" rocksdb_env_t* cellmesh_impatient_env() {
    static Env* env = NewCompositeEnv(std::make_shared<Files>()).release();
    return new rocksdb_env_t{env, true};
}
