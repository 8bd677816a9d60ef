# shellcheck shell=bash
# Functions that scripts/run and scripts/test share. Progress goes to stderr, so stdout is the command's own.

repository_root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# Checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR=$repository_root CCACHE_NOHASHDIR=1

# Installs those of the given Debian packages that are missing.
install_packages() {
  if ! command -v apt-get >/dev/null; then
    echo "apt-get was not found. Assuming that the equivalents of these Debian 12 packages are installed: $*" >&2
    return
  fi
  local package missing_packages=() sudo_command=()
  for package in "$@"; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
  ((${#missing_packages[@]} > 0)) || return 0
  ((EUID == 0)) || sudo_command=(sudo)
  echo "Installing ${missing_packages[*]}" >&2
  "${sudo_command[@]}" apt-get update -qq >&2
  "${sudo_command[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}" >&2
}

# Installs the packages of the given lists in scripts/packages/.
install_package_lists() {
  local packages
  mapfile -t packages < <(cd "$repository_root/scripts/packages" && sed 's/ *#.*//; /^$/d' "$@")
  install_packages "${packages[@]}"
}

# Prints the number of parallel jobs: one per core, but at most one per 1.5 GiB of memory.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/^MemTotal:/ {print int($2 / 1572864) + 1}' /proc/meminfo)
  echo "${RONDE_JOBS:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# Usage: build_targets BUILD_NAME TARGET...
# Builds in build/BUILD_NAME, which is named after its CMake preset. Concurrent calls take turns.
build_targets() {
  local preset=$1 build_directory=$repository_root/build/$1
  shift
  mkdir -p "$build_directory"
  (
    flock 9
    if [[ ! -f $build_directory/build.ninja ]]; then
      cmake -S "$repository_root" --preset "$preset" --log-level=WARNING
    fi
    ninja -C "$build_directory" -j "$(get_job_count)" "$@"
  ) 9>"$build_directory/.lock" >&2
}
