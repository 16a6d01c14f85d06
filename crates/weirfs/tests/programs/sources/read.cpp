// read-cpp WAY FILE: copies FILE to standard output.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <string>

int main(int, char **arguments) {
  std::string way = arguments[1], bytes;
  std::ifstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(arguments[2], way == "ate" ? std::ios::ate : std::ios::in);
  if (way == "iterator") {
    bytes.assign(std::istreambuf_iterator<char>(file), {});
  } else {
    bytes.resize(way == "ate" ? size_t(file.tellg()) : std::filesystem::file_size(arguments[2]));
    file.seekg(0).read(bytes.data(), bytes.size());
  }
  std::cout << bytes;
}
