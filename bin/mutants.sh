# Sourced by the scripts that check mutation patches, with $root set. They set $class_path.

# Prints a header field of $patch_file.
read_header() {
  sed -n "s/^$1: //p" "$patch_file"
}

compile_mutant() {
  local files
  mapfile -t files < <(sed -n 's|^+++ b/||p' "$patch_file")
  tar -C "$root" -c "${files[@]}" | tar -C "$mutant_directory" -x &&
    (cd "$mutant_directory" && git apply --unidiff-zero "$patch_file" &&
      "$JAVA_HOME/bin/javac" -J-XX:TieredStopAtLevel=1 -proc:none -d classes -cp "$class_path" "${files[@]}")
}

check_mutant() {
  local patch_file=$2 name mutant_directory verdict="DOES NOT APPLY: update the patch"
  name=$(basename "$patch_file" .patch)
  mutant_directory=$work_directory/$name
  mkdir "$mutant_directory"
  { compile_mutant && verdict=$("$1"); } || touch "$work_directory/failed"
  printf '%-44s%s\n' "$name" "$verdict"
}

# Usage: check_mutants FUNCTION JOB_COUNT PATCH...
# FUNCTION gets $patch_file and $mutant_directory/classes. It prints a verdict, and fails if the
# mutant survives.
check_mutants() {
  local patch_file
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  for patch_file in "${@:3}"; do
    (($(jobs -pr | wc -l) < $2)) || wait -n
    check_mutant "$1" "$(readlink -f "$patch_file")" &
  done
  wait
  [[ ! -e $work_directory/failed ]]
}
